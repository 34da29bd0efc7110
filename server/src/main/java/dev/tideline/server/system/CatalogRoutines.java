package dev.tideline.server.system;

import dev.tideline.columns.Type;
import dev.tideline.sql.bind.Namespace;
import dev.tideline.sql.parse.ExpressionGrammar;
import dev.tideline.sql.parse.TypeGrammar;
import dev.tideline.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The functions that {@code catalog-functions.sql} defines. */
public final class CatalogRoutines {
    private static final Map<String, List<String>> TEXTS = CatalogText.entries("catalog-functions.sql").stream()
            .collect(Collectors.groupingBy(text -> text.substring("CREATE FUNCTION ".length(), text.indexOf('('))
                    .replace("\"", "")));

    private static final Map<String, Namespace.Routine> PARSED = new ConcurrentHashMap<>();

    private CatalogRoutines() {}

    public static List<Namespace.Routine> named(String name) {
        return TEXTS.getOrDefault(name, List.of()).stream()
                .map(text -> PARSED.computeIfAbsent(text, CatalogRoutines::parse))
                .toList();
    }

    private static Namespace.Routine parse(String text) {
        Tokens tokens = new Tokens(text.substring(text.indexOf('(')));
        List<String> names = new ArrayList<>();
        List<Type> types = tokens.accept("(", ")")
                ? List.of()
                : tokens.list(() -> {
                    names.add(tokens.name());
                    return TypeGrammar.type(tokens).plain().type();
                });
        tokens.expect("return");
        return new Namespace.Routine(names, types, ExpressionGrammar.expression(tokens));
    }
}
