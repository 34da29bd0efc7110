package dev.tideline.cli.client;

import dev.tideline.server.wire.Memento;
import dev.tideline.server.wire.WireMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A session as of its last ReadyForQuery, by its node's word. A node that says nothing of it has it tied. */
final class SessionMementos {
    private final List<Memento> coming = new ArrayList<>();
    private final Map<String, Memento.StatementKept> statements = new LinkedHashMap<>();
    private Memento.@Nullable NodeNews news;
    private Memento.SessionState state = new Memento.SessionState(List.of(), true);
    private boolean inBlock;

    SessionMementos(List<WireMessage> greeting) {
        greeting.stream()
                .filter(message -> message.type() == Memento.TYPE)
                .map(Memento::read)
                .forEach(coming::add);
        ready(false);
    }

    void hear(Memento memento) {
        coming.add(memento);
    }

    void ready(boolean isInBlock) {
        inBlock = isInBlock;
        for (Memento memento : coming) {
            switch (memento) {
                case Memento.NodeNews latest -> news = latest;
                case Memento.SessionState latest -> state = latest;
                case Memento.StatementKept kept -> statements.put(kept.name(), kept);
                case Memento.StatementGone(String name) -> statements.remove(name);
                case Memento.ReadBegun _ -> {}
            }
        }
        coming.clear();
    }

    /** Empty if the session cannot go on elsewhere. */
    Optional<Memento.NodeNews> ifFree() {
        return inBlock || state.tied() ? Optional.empty() : Optional.ofNullable(news);
    }

    /** By name. */
    Map<String, String> statementTexts() {
        Map<String, String> texts = new HashMap<>();
        statements.forEach((name, kept) -> texts.put(name, kept.text()));
        return texts;
    }

    /** Returns what that node must be told. */
    List<WireMessage> moveTo(WireConnection node) {
        coming.clear();
        news = node.news().orElse(null);
        List<WireMessage> messages = new ArrayList<>(List.of(state.message()));
        statements.values().forEach(kept -> messages.add(kept.message()));
        return messages;
    }
}
