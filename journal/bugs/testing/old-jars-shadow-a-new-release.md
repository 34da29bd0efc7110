# A checkout ran the commands of its earlier release

Status: fixed

2027-01-10

**How it showed.** An archive that was packed from a checkout of 0.2.0 said `Tideline 0.1.0`. A fresh clone did not.

**Cause.** The build took every `tideline-*.jar` in a module's output folder. Maven leaves the jar of an earlier version there, and that sorts first. So the commands, the benchmark and the drill were the old ones, over the new server.

**Fix.** It takes the jar of the version in `pom.xml`.

**Test.** None in the suite, since it takes a whole build. With the old jars still in place, `./tideline --version` said 0.2.0, and no class path listed one.
