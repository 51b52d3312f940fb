# The web console

**Problem.** A responder has to review a plan of millions of requests in a page whose every key, value and principal may come from the
attacker, while the page holds an operator's token. The product builds with Maven alone.

## Choices

| question | chosen | rejected, without building it |
|---|---|---|
| Framework | ES modules and one DOM helper, typed with JSDoc. | React or Preact: Node.js in the product's build, or a vendored bundle. |
| Markup injection | Text nodes only, enforced by Trusted Types without a policy. | Escaping in templates, where one omission leaks the token. |
| Token | `sessionStorage` and a header. | A cookie, which needs CSRF defences and is sent to every port of the host. The cost: an export is fetched into a Blob, since a link has no header. |
| Polling | Patch the nodes that differ. | Replacing a view each second loses focus and text selection. |
| Integers | `JSON.parse` with source text access, and `JSON.rawJSON`. | A parser of our own. |
| Spread over time | One histogram per service, each with its own scale. | A stacked chart: on Tamberlo, `seller` has the 45 forged writes and `ledger` 34,103, so the origin would be invisible. |

## What failed

Found by looking at screenshots of a Tamberlo incident under live traffic, and by the browser test.

- **Flows between root services said little.** Behind a gateway the diagram had 4 flows, all from or to `gateway`. By root handler it
  has 10, and reads as the incident: `set_payout_rate` taints `settle`, which taints `reprice` and `request_payout`.
- **Payloads were assumed to be field values.** They are any JSON document, and the Effects tab threw.
- **The repair's interval was missing from the throughput chart.** A repair of 9,334 requests took 0.3 s, less than one poll. The interval
  now starts when the apply is accepted.
- **An exported summary had null sections**, because the call answers before the report is computed. The export now polls.
- **The resubmission's lists said "No outcome yet" beside 446 completed requests.** They now appear when it is done or paused.
- **Serving under `/console`** broke relative URLs without the trailing slash. The files are at the root path.
- **Placeholders such as "5h ago" looked like entered values** in a form that decides what is undone.
