package dev.tideline.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Two threads deadlock for good if they start to initialise a circle of classes from different ends. The usual circle is
 * an interface with a default method, whose constant is one of its own subtypes.
 */
class ClassInitialisationTest {
    private static final String OURS = "dev.tideline";

    private final Map<JavaClass, Set<JavaClass>> needs = new HashMap<>();

    @Test
    void noClassesNeedEachOtherToBeInitialised() {
        assertThat(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages(OURS).stream()
                                .filter(type ->
                                        reached(needs(type), this::needs).contains(type))
                                .map(JavaClass::getName))
                .isEmpty();
    }

    private Set<JavaClass> needs(JavaClass type) {
        return needs.computeIfAbsent(type, _ -> {
            Set<JavaClass> needed = new HashSet<>(type.getAllRawSuperclasses());
            if (!type.isInterface()) {
                type.getAllRawInterfaces().stream()
                        .filter(ClassInitialisationTest::hasDefaultMethod)
                        .forEach(needed::add);
            }
            type.getStaticInitializer().stream()
                    .flatMap(start -> reached(Set.<JavaCodeUnit>of(start), ClassInitialisationTest::callees).stream())
                    .flatMap(ClassInitialisationTest::membersUsed)
                    .filter(member -> member.getModifiers().contains(JavaModifier.STATIC)
                            || member instanceof JavaCodeUnit code && code.isConstructor())
                    .map(JavaMember::getOwner)
                    // The body of an enum's constant is reached through its enum alone.
                    .filter(owner -> !owner.isAnonymousClass())
                    .forEach(needed::add);
            needed.removeIf(other -> other == type || !other.getName().startsWith(OURS));
            type.getRawSuperclass()
                    .filter(parent -> isReachedOnlyThrough(parent, type))
                    .ifPresent(needed::remove);
            return needed;
        });
    }

    /** Then whoever initialises it is initialising its parent, or finds that done. So it is with the classes of {@code Type}. */
    private static boolean isReachedOnlyThrough(JavaClass parent, JavaClass type) {
        return !type.getModifiers().contains(JavaModifier.PUBLIC)
                && type.getMembers().stream()
                        .filter(member -> member.getModifiers().contains(JavaModifier.STATIC)
                                || (member instanceof JavaCodeUnit code && code.isConstructor()))
                        .flatMap(member -> member.getAccessesToSelf().stream())
                        .allMatch(access -> access.getOriginOwner().isAssignableTo(parent.getName()));
    }

    private static boolean hasDefaultMethod(JavaClass type) {
        return type.getMethods().stream()
                .map(JavaMember::getModifiers)
                .anyMatch(modifiers ->
                        !modifiers.contains(JavaModifier.ABSTRACT) && !modifiers.contains(JavaModifier.STATIC));
    }

    private static Collection<JavaCodeUnit> callees(JavaCodeUnit code) {
        return membersUsed(code)
                .filter(JavaCodeUnit.class::isInstance)
                .map(JavaCodeUnit.class::cast)
                .toList();
    }

    /** Lambdas and method references are left out, since making one does not run it. */
    private static Stream<JavaMember> membersUsed(JavaCodeUnit code) {
        return Stream.<JavaAccess<?>>concat(code.getCallsFromSelf().stream(), code.getFieldAccesses().stream())
                .filter(access -> !access.isDeclaredInLambda()
                        && access.getTargetOwner().getName().startsWith(OURS))
                .flatMap(access -> access.getTarget().resolveMember().stream());
    }

    private static <T> Set<T> reached(Set<T> from, Function<T, Collection<T>> next) {
        Set<T> all = new HashSet<>();
        for (Set<T> wave = from; all.addAll(wave); ) {
            wave = new HashSet<>(
                    wave.stream().flatMap(one -> next.apply(one).stream()).toList());
            wave.removeAll(all);
        }
        return all;
    }
}
