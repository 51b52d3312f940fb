# The default bound of an apply

This file is model-written. The options were compared by reasoning, and only the chosen one was built.

## Problem

A bound stops a repair that has become something else than what was reviewed. The default was 10% above the reviewed count, and at least 100 requests. It stopped four of five
benchmark incidents under live traffic, so operators would learn to pass `--unbounded`. A closure that grows at a constant rate gains, during a review, the fraction
`review time / age of the attack`. For an attack of one minute that is far above 10%, and for one of 30 days far below. A replay had a second problem: only its removed requests were bounded.

## The margin

| option | why not |
|---|---|
| A larger fixed percentage | What a young attack needs lets an old one add millions of requests. |
| A bound that grows with the time since the review, checked in the coordinator | It follows the traffic best. But no number could be shown, typed or audited, and a forgotten plan would approve more each day. |
| Count only the requests from before the review | It approves any spread through later traffic, which is the case that the bound is for. |
| The rate between the plan's last two rounds | One burst decides it, and a plan that is applied at once has none. |
| **Two hours at the plan's mean rate, from 10% to 900%, and at least 100 requests** | Chosen. It is one number, known at the review. |

Two hours allow an hour until the cutover at twice the mean rate, which is the present rate of a closure that grows quadratically. The age is that of the oldest member when the repair was created, so the
summary and the apply compute the same bound.

**What it misses.** An attack of less than 13 minutes is stopped if the time until the cutover multiplies its closure by more than 10. An old attack that has only lately begun to spread gets 10%.
Both then need a second review. A plan of an earlier release has no age, and gets 10%.

## Reruns

| option | why not |
|---|---|
| Bound only the removed requests | A replay could change ten times the reviewed history. |
| Bound the sum | It was chosen first. With 100,000 reruns and one removal, a deployment after the review could turn all reruns into stops without exceeding it. |
| **Two bounds with the same margin** | Chosen. |
