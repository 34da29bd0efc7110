package dev.tideline.lint;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The source files that predate the checks. A file that has left its listed path is recognised by its name. */
record Exemptions(Set<Path> paths, Set<Path> movedNames) {
    static Exemptions of(Path root, List<String> relativePaths) {
        Set<Path> paths = relativePaths.stream().map(root::resolve).collect(Collectors.toSet());
        return new Exemptions(
                paths,
                paths.stream().filter(Files::notExists).map(Path::getFileName).collect(Collectors.toSet()));
    }

    boolean covers(Path file) {
        return paths.contains(file) || movedNames.contains(file.getFileName());
    }
}
