package dev.tideline.lint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinterTest {
    private static final String RETURNS_NULL = "String name() { return null; }";
    private static final String UNUSED_FIELD = "private int count;";

    @TempDir
    Path module;

    @Test
    void newSourceMayNotReturnNullUndeclared() throws Exception {
        write("main", "Fresh", RETURNS_NULL);
        assertThat(check("main").orElseThrow()).contains("Fresh.java", "[NullAway]");
    }

    @Test
    void aWarningFailsANewTestButNullsAreAllowedThere() throws Exception {
        write("test", "FreshTest", RETURNS_NULL + UNUSED_FIELD);
        assertThat(check("test").orElseThrow()).contains("[UnusedVariable]").doesNotContain("[NullAway]");
    }

    @Test
    void listedFilesAreExemptEvenWhenMovedAndMayBeGivenNull() throws Exception {
        write("main", "Old", RETURNS_NULL + "static void take(String text) {}");
        write("main", "Moved", UNUSED_FIELD + "static void take(String text) {}");
        write("main", "Fresh", "void give() { Old.take(null); Moved.take(null); }");
        Path sources = module.resolve("src/main/java/dev/tideline");
        ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        null,
                        "-proc:none",
                        "-d",
                        module.toString(),
                        sources + "/Old.java",
                        sources + "/Moved.java");
        assertThat(check("main", "src/main/java/dev/tideline/Old.java", "src/main/java/elsewhere/Moved.java"))
                .isEmpty();
    }

    @Test
    void aNewFileIsNotExemptForSharingTheNameOfAListedOne() throws Exception {
        write("test", "Twin", "");
        write("main", "Twin", UNUSED_FIELD);
        assertThat(check("main", "src/test/java/dev/tideline/Twin.java").orElseThrow())
                .contains("[UnusedVariable]");
    }

    @Test
    void aNewClassIsCheckedThoughItsNameStartsWithAListedOne() throws Exception {
        write("main", "Old", "");
        write("main", "OldAndNew", RETURNS_NULL);
        assertThat(check("main", "src/main/java/dev/tideline/Old.java").orElseThrow())
                .contains("[NullAway]");
    }

    private void write(String sourceSet, String name, String body) throws IOException {
        Path folder = Files.createDirectories(module.resolve("src", sourceSet, "java/dev/tideline"));
        Files.writeString(
                folder.resolve(name + ".java"), "package dev.tideline; class %s { %s }".formatted(name, body));
    }

    private Optional<String> check(String sourceSet, String... exempt) throws Exception {
        return new Linter(Exemptions.of(module, List.of(exempt))).check(module, sourceSet, module.toString());
    }
}
