package dev.tideline.drill.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** All that was recorded, in no particular order. On disk it is one JSON object for each line. */
public record ClientHistory(List<Event> events) {
    static final ObjectMapper JSON = new ObjectMapper();

    public static ClientHistory read(List<Path> files) throws IOException {
        List<Event> events = new ArrayList<>();
        for (Path file : files) {
            try (MappingIterator<Event> lines = JSON.readerFor(Event.class).readValues(file.toFile())) {
                lines.readAll(events);
            }
        }
        return new ClientHistory(events);
    }

    public <T extends Event> List<T> all(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
