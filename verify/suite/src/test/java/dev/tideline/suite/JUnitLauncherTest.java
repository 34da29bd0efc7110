package dev.tideline.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.suite.Weights.Weight;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles a module of one class, and runs it in a real JVM. */
class JUnitLauncherTest {
    private static final TestClass SAMPLE = new TestClass("module", "SampleTest", Optional.empty());

    @TempDir
    Path root;

    @Test
    void everyTestIsCountedOrListed() throws Exception {
        compile("SampleTest", """
                @Test void passes() {}
                @net.jqwik.api.Example void holds() {}
                @Test void fails() { assert 1 > 2 : "one is small"; }
                @Test void givesUp() { Assumptions.abort("not today"); }
                @Test @Tag("long") void soaks() { throw new Error(); }""");
        assertThat(Report.summary(List.of(run(SAMPLE))))
                .containsPattern("skipped SampleTest givesUp.*not today")
                .containsPattern("FAILED SampleTest fails.*one is small\n.*output.log")
                .endsWith("\n2 passed, 1 failed");
    }

    @Test
    void bothEndsOfALongMessageAndItsCauseArePrintedAtOnceAndAtTheEnd() throws Exception {
        compile("SampleTest", """
                @Test void fails() { throw new Error("first" + "-".repeat(9000) + "last", new Error("the cause")); }""");
        Outcome outcome = run(SAMPLE);
        String reason = "fails.*first.*last Caused by: .*the cause";
        assertThat(Report.progress(outcome))
                .containsPattern("^FAILED.*\n +" + reason)
                .hasSizeLessThan(2200);
        assertThat(Report.summary(List.of(outcome)))
                .containsPattern("The load .* Beside it ran.*\n\nFAILED .*" + reason);
    }

    @Test
    void aJvmThatEndsEarlyFailsThoughItsCodeIsZeroAndAnEarlierRunPassed() throws Exception {
        compile("SampleTest", "@Test void passes() {}");
        assertThat(run(SAMPLE).failed()).isEmpty();
        compile("SampleTest", "@Test void halts() { Runtime.getRuntime().halt(0); }");
        assertThat(run(SAMPLE).failed()).singleElement().asString().contains("before it had reported");
    }

    @Test
    void aFailureAfterTheLastTestCounts() throws Exception {
        compile("SampleTest", "@Test void passes() {} @AfterAll static void stop() { throw new Error(); }");
        assertThat(run(SAMPLE).failed()).isNotEmpty();
    }

    @Test
    void aTestThatJUnitWouldIgnoreFails() throws Exception {
        compile("SampleTest", "@Test void passes() {} @Test private void hidden() {}");
        assertThat(run(SAMPLE).failed()).isNotEmpty();
    }

    @Test
    void aMethodRunsAloneAndAMisspeltOneFails() throws Exception {
        compile("SampleTest", "@Test void passes(TestInfo info) {} @Test void fails() { throw new Error(); }");
        assertThat(Report.summary(
                        List.of(run(SAMPLE.selectedBy("SampleTest#passes").orElseThrow()))))
                .endsWith("1 passed, 0 failed");
        assertThat(run(SAMPLE.selectedBy("SampleTest#pases").orElseThrow()).failed())
                .isNotEmpty();
    }

    @Test
    void aClassIsFoundWhateverItsNameAndOneNamedAsATestMustHaveTests() throws Exception {
        compile("Oddly", "@Test void passes() {}");
        assertThat(launcher().discover("module")).extracting(TestClass::name).containsExactly("Oddly");
        compile("EmptyTest", "");
        assertThatThrownBy(() -> launcher().discover("module")).hasMessageContaining("EmptyTest");
    }

    private void compile(String name, String body) throws IOException {
        Path source =
                Files.createDirectories(root.resolve("module/src/test/java")).resolve(name + ".java");
        Files.writeString(source, "import org.junit.jupiter.api.*; class %s { %s }".formatted(name, body));
        Path classes = Files.createDirectories(root.resolve("module/target/test-classes"));
        String classPath = System.getProperty("java.class.path");
        Files.writeString(classes.resolveSibling("test-classpath.txt"), classPath);
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", classPath, "-d", classes.toString(), source.toString()))
                .isZero();
    }

    private Outcome run(TestClass test) throws Exception {
        return launcher().run(test, new Weight(1, 1, Weights.Kind.PLAIN), Processors.allowed());
    }

    private JUnitLauncher launcher() {
        return new JUnitLauncher(root, List.of(), false, new Neighbours());
    }
}
