# Homes were slower than one hub

**Found by** a comparison on a ledger that was held back. A thousand tenants fell from 80,000 payments a second to 50,000 once they were spread, at a p99 of 250 ms.

**Cause.** On a ledger that was written to be like it, payments to other tenants kept taking the busiest leaves from their homes, and nothing compared the homes with the hub ([the table](../checks/many-tenants.md)).

**Fix and cost.** [1420](../decisions/1420-crossing-payments-run-at-their-busiest-leaf.md) and [1421](../decisions/1421-spreading-must-pay-and-come-to-rest.md). Both need level 7.

**Tests.** `tenants::payments_that_cross_go_to_the_home_of_a_busy_leaf_and_outlive_it` and `tenants::tenants_go_back_to_the_hub_if_their_homes_settle_less`, each with a planted bug that restores the old rule.
