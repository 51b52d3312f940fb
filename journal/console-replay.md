# Replay in the console

This entry is model-written. Nothing was timed.

## Problem

The console of `507e7431` had one confirmation, which its Apply dialog gave implicitly, and no moved requests, new children or release of children. Main had since
bound every dialog to the figures that its user saw. The port had to keep that binding for a replay, which has two sizes and five confirmations.

## Decisions

- **One required checkbox for each confirmation**, named like the API's parameter, from the `required_confirmations` of the summary that the dialog has just computed.
  The first version read them from the status. A plan's status lacks `allow_compensations`, because only the preview pairs its effects.
- **A review has both sizes.** Reruns are counted after the removed requests, and a list's page has only the latter. So a stored review gains its reruns when they
  first appear, and nothing but its own tab replaces them.
- **Tabs appear when they have a subject.** With all 15, the bar wrapped at 1,280 px, and Apply was on its second line.
- **A release by category has no review**, since the server refuses one. `can_grow` looked like the condition for offering it, but it is true for held children too.
  So the status decides: rows of `changed_effect`, which new runs add, are released singly.
- **A plan that marks more than was counted gets a warning.** Ending the selector at the time of the count would have made the numbers equal, and left forged requests unmarked.
- **Only texts above 16 characters wrap anywhere.** Applied to all cells, that rule would let a table break short names. This was reasoned, and not tried.
- **An error's first word is replaced by the label of its field.** The rest of a message can be the user's text, so it stays.

## Left

- No browser test has a proposed pin, since the script application cannot derive a key from a value. None has the confirmations for history gaps or legacy operations.
- The worklist's totals call held children effects.
