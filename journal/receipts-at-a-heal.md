---
topic: Carts and causality
summary: "a busy cart's receipts move once, in bulk, and mostly before anyone waits for them."
---

# Receipts at a heal

*2027-01-10. Status: current. It amends [receipts](receipts.md).*

**Decision.** A node keeps in memory the receipts that some owner may lack, and moves a busy cart's once for all its readers.

## What is left

A heal's work still grows with the outage.
