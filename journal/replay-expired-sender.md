# An aborted child whose sender has expired

A delivery was part of the sender's revision. A delayed child can outlive its sender's record, so a resubmit or a replay listed such a child as `still_running`, and
never delivered it again. The simulator's oracle found it (`--all-repairs`, seed 201126).

| option | verdict |
|---|---|
| Refuse the repair as past retention | The sender is not in the closure, and the child's history is complete. One running timer with a delay above the retention would also prevent a whole replay. Not built. |
| **Rebuild the send from the child's first record** | Chosen. That record has the target, the input and the due time. |

No engine knows that no other group has the sender. So the aborted child's own root starts its replacement, from its first record until a sender binds it.
[New children](replay-new-children.md) has the design.

## A send that is past the retention

The replacement first ran at the child's first step only if no group had the sender's record. Groups expire at different times, so a sender could still bind it to an
order before the covered history, where another group had already lost values and readers. The oracle knew only the send's order (seed 3204345, `growing`).
The first suspect, the value of a field with expired writes, was right in that run.

| option | verdict |
|---|---|
| Always start at the aborted child's first step | One rule, but it changes the definition for all children, also where the send is known. Not built. |
| Hold the replacement, or refuse the repair | A running timer with a delay above the retention would need an operator. Not built. |
| **Start at the first step if the send precedes the repair's retention** | Chosen. A child is always allowed to start late, this one did start then, and the history covers that step. The repair that first runs the replacement decides, so later ones do not move it. |
