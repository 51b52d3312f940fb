# An aborted child whose sender has expired

A delivery was part of the sender's revision. A delayed child can outlive its sender's record, so a resubmit or a replay listed such a child as `still_running`, and
never delivered it again. The simulator's oracle found it (`--all-repairs`, seed 201126).

| option | verdict |
|---|---|
| Refuse the repair as past retention | The sender is not in the closure, and the child's history is complete. One running timer with a delay above the retention would also prevent a whole replay. Not built. |
| **Rebuild the send from the child's first record** | Chosen. That record has the target, the input and the due time. |

No engine knows that no other group has the sender. So the aborted child's own root starts its replacement, from its first record until a sender binds it.
[New children](replay-new-children.md) has the design.
