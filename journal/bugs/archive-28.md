# archive-28: A gateway with a wildcard certificate answered 403 to every name that the wildcard covers

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With `*.library.example` in its certificate, it refused `archive.library.example`.

**Cause.** Names were compared as strings.

**Fix.** A leading star in an allowed name stands for exactly one label.

**Cost.** None.

**Test.** `TestAGatewayAnswersToAWildcardCertificatesNames` in `e2e/outside`, and `TestOnlyAddressesAndAllowedNamesAreServed` in `internal/app/gateway`.
