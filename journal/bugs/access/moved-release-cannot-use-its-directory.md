# A moved release could not use its directory

Status: fixed

In short: The archive of classes named the old place of a sealed library.

2027-01-10. Found by an independent model review of company logins.

**How it showed.** After a built release was moved, company logins were hung up on, and `CREATE DIRECTORY` got XX000.

**Cause.** The JVM accepts an archive whose jars have moved. It then takes the rest of a sealed package for another jar's.

**Fix.** The launcher notes where it made the archive, and uses it only there. `./tideline build` makes it again.

**Test.** `ReleaseTest.aBuiltReleaseThatIsMovedLoadsAllItsClasses`.

**Cost.** A moved release starts more slowly until it is built again.
