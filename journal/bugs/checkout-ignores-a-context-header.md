---
topic: Wrong answers
summary: "objects take their context in that header."
---

# `take` ignored a `Cartwheel-Context` header

*2027-01-10. Status: fixed.*

**How it showed.** Black-box testing of the HTTP interface sent the page's context in the header that objects use. The checkout bought lines that the page had not shown.

**Cause.** Only the body was read.

**Fix.** The header counts as the body's `context`. Two that differ get a 400.

**Tests.** `a_checkout_takes_its_context_from_a_header_too`.
