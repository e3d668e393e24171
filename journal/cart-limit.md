# A cart has a size limit, and one form

*2027-01-04. Status: current.*

**Decision.** A cart is always one row. The second form, which kept a large cart's fields beside its row, is removed; the last commit that has it is `0442714`.
This supersedes [large-carts.md](large-carts.md) and [lost-labels.md](lost-labels.md).
