package dev.tideline.suite;

import java.util.Optional;

/** A class to run, or one of its methods. The module is a folder, relative to the repository. */
record TestClass(String module, String name, Optional<String> method) {
    String simpleName() {
        return name.substring(name.lastIndexOf('.') + 1);
    }

    /** This class, if the selector is its module or its name, or the method that follows the name and a "#". */
    Optional<TestClass> selectedBy(String selector) {
        String[] parts = selector.split("#", 2);
        if (parts[0].equals(name) || parts[0].equals(simpleName())) {
            return Optional.of(parts.length == 1 ? this : new TestClass(module, name, Optional.of(parts[1])));
        }
        return selector.equals(module) || selector.equals(module + "/") ? Optional.of(this) : Optional.empty();
    }

    String id() {
        return name + method.map("#"::concat).orElse("");
    }
}
