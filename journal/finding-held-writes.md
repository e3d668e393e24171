# Finding held writes

## Slow links
