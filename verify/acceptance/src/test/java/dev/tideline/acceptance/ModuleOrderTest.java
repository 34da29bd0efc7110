package dev.tideline.acceptance;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.ObjectInputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A query passes through the modules once, and each knows only what it must. */
class ModuleOrderTest {
    private static final List<String> MODULES = List.of(
            "columns",
            "algebra",
            "solver",
            "plan",
            "sql",
            "operators",
            "files",
            "objects",
            "transport",
            "catalog",
            "storage",
            "lake",
            "dataflow",
            "server",
            "cli",
            "bench");
    private static final Pattern TIME_OF_DAY =
            Pattern.compile("java.nio.file.Files.readAttributes.java.nio.file.Path, java.lang.String|"
                    + "java\\.(lang\\.System\\.currentTimeMillis|time\\.\\w+\\.(now|system)|\\S*[lL]astModified)");
    private static final JavaClasses CLASSES = new ClassFileImporter()
            // The drill is no part of the product, and is here only for its sample reads.
            .withImportOption(location -> !location.contains("dev/tideline/drill/"))
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/verify/stores/"))
            .withImportOption(location -> !location.contains("dev/tideline/broker/"))
            .importPackages("dev.tideline");

    @Test
    void noModuleUsesALaterOne() {
        for (int i = 0; i < MODULES.size() - 1; i++) {
            forbid(
                    MODULES.get(i),
                    MODULES.subList(i + 1, MODULES.size()).stream()
                            .map(ModuleOrderTest::module)
                            .toArray(String[]::new));
        }
    }

    @Test
    void noPackagesFormACircle() {
        slices().matching("dev.tideline.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void noTwoClassesShareAName() {
        Map<String, List<String>> byName = CLASSES.stream()
                .filter(type -> type.isTopLevelClass()
                        && !List.of("Main", "package-info").contains(type.getSimpleName()))
                .collect(Collectors.groupingBy(
                        type -> type.getSimpleName(), Collectors.mapping(type -> type.getName(), Collectors.toList())));
        assertThat(byName.values().stream().filter(names -> names.size() > 1)).isEmpty();
    }

    @Test
    void keepingDataKnowsNothingOfQueries() {
        for (String name : List.of("transport", "catalog", "storage")) {
            forbid(name, module("plan"), module("sql"), module("operators"));
        }
    }

    @Test
    void runningPlansKnowsNothingOfSqlOrSockets() {
        for (String name : List.of("algebra", "plan", "operators", "dataflow")) {
            forbid(name, module("sql"), module("transport"), module("catalog"), "java.net..", "io.netty..");
        }
    }

    /** A table shared with the planner would let one mistake pass both. */
    @Test
    void theCheckerTrustsNoDeclarationOfAFunction() {
        forbid("plan.check", module("plan.function"));
    }

    @Test
    void bigLibrariesStayInTheirModules() {
        confine("org.apache.ratis..", "catalog");
        confine("org.apache.iceberg..", "lake");
        confine("io.netty..", "transport");
        confine("org.eclipse.jetty..", "server");
        confine("org.apache.kafka..", "server.kafka");
        confine("com.microsoft.z3..", "solver");
        confine("org.duckdb..", "bench");
    }

    @Test
    void nothingIsDeserialisedAndQueriesReachNoFiles() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ObjectInputStream.class)
                .check(CLASSES);
        for (String name : List.of("algebra", "plan", "sql", "operators")) {
            forbid(name, "java.nio.file..", "java.net..");
        }
        noClasses()
                .that()
                .resideOutsideOfPackages(module("solver"), module("cli"), module("bench"))
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(ProcessBuilder.class)
                .check(CLASSES);
    }

    /** A clock may jump, so deadlines, leases and ages are measured, and only what is shown to people reads it. So does the leader, to label entries for AS OF, and retention, which asks three clocks. S3 wants it in a signature, and a shared file's time is only compared for equality. */
    @Test
    void onlyNowTheListsOfQueriesAndLabelsReadTheTimeOfDay() {
        assertThat(CLASSES.stream()
                        .filter(type ->
                                type.getPackageName().matches("dev\\.tideline\\.(?!cli|bench|drill|fuzz|proofs).*"))
                        .filter(type -> type.getCodeUnits().stream()
                                .flatMap(code -> Stream.concat(
                                        code.getMethodCallsFromSelf().stream(),
                                        code.getMethodReferencesFromSelf().stream()))
                                .anyMatch(use -> TIME_OF_DAY
                                        .matcher(use.getTarget().getFullName())
                                        .lookingAt()))
                        .map(type -> type.getSimpleName()))
                .containsExactlyInAnyOrder(
                        "Activity",
                        "Backends",
                        "SessionActivity",
                        "AuditTrail",
                        // VALID UNTIL names a time of day.
                        "Logins",
                        "RetentionEnforcer",
                        "Execution",
                        "FileStamp",
                        "S3Signature",
                        "Interruption",
                        "VoterClocks",
                        "Slot",
                        "TimelineLog",
                        "WarmUp");
    }

    private static void forbid(String name, String... packages) {
        noClasses()
                .that()
                .resideInAPackage(module(name))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packages)
                .check(CLASSES);
    }

    private static void confine(String library, String name) {
        noClasses()
                .that()
                .resideOutsideOfPackage(module(name))
                .should()
                .dependOnClassesThat()
                .resideInAPackage(library)
                .check(CLASSES);
    }

    private static String module(String name) {
        return "dev.tideline." + name + "..";
    }
}
