# An aborted child whose sender has expired

A delivery was part of the sender's revision. A delayed child can outlive its sender's record, so a resubmit or a replay listed such a child as `still_running`, and
never delivered it again. The simulator's oracle found it (`--all-repairs`, seed 201126).

| option | verdict |
|---|---|
| Refuse the repair as past retention | The sender is not in the closure, and the child's history is complete. One running timer with a delay above the retention would also prevent a whole replay. Not built. |
| **Rebuild the send from the child's first record** | Chosen. That record has the target, the input and the due time. |

No engine knows that no other group has the sender. So each aborted child has the delivery in its own revision until a sender binds it. The withdrawal can follow the
sender's delivery in one shard's feed, so the two deliveries have different item ids.
