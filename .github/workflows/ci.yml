name: CI

on:
  push:
    branches: [main]
  pull_request:
  schedule:
    # Weekly, because security advisories appear without any commit.
    - cron: "0 6 * * 1"

permissions:
  contents: read

env:
  # The pinned toolchain. Keep it equal to `rust-version` in Cargo.toml.
  RUSTUP_TOOLCHAIN: 1.95.0

jobs:
  test:
    runs-on: ubuntu-24.04
    # The scripts install Debian's packages, and some tests make network namespaces and mount small file systems.
    container:
      image: rust:1.95.0-bookworm
      options: --privileged --init
    timeout-minutes: 180
    steps:
      - uses: actions/checkout@v4
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - uses: Swatinem/rust-cache@v2
      - uses: mamba-org/setup-micromamba@v2
      - run: scripts/test
      - run: scripts/lint advisories
