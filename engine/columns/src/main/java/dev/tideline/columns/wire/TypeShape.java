package dev.tideline.columns.wire;

import dev.tideline.columns.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * What the codec depends on in one type, as a line of text: {@code catalog/Upload(long id, int owner)}, or
 * {@code algebra/Law is one of RISES, FALLS}.
 *
 * @param members a record's components, each with its type; or an enum's constants; or a sealed type's cases
 */
public record TypeShape(String module, String name, boolean isRecord, List<String> members) {
    static final String IGNORABLE = "ignorable ";
    static final String SINCE = " @";
    private static final String ONE_OF = " is one of ";

    public static TypeShape parse(String line) {
        int slash = line.indexOf('/');
        String module = line.substring(0, slash);
        if (line.endsWith(")")) {
            int open = line.indexOf('(');
            return new TypeShape(
                    module, line.substring(slash + 1, open), true, split(line.substring(open + 1, line.length() - 1)));
        }
        int end = line.indexOf(ONE_OF);
        return new TypeShape(
                module, line.substring(slash + 1, end), false, split(line.substring(end + ONE_OF.length())));
    }

    /** At the commas that are outside angle brackets. */
    static List<String> split(String list) {
        List<String> items = new ArrayList<>();
        int depth = 0;
        int start = 0;
        for (int at = 0; at < list.length(); at++) {
            char next = list.charAt(at);
            depth += next == '<' ? 1 : next == '>' ? -1 : 0;
            if (next == ',' && depth == 0) {
                items.add(list.substring(start, at).strip());
                start = at + 1;
            }
        }
        if (!list.isEmpty()) {
            items.add(list.substring(start).strip());
        }
        return items;
    }

    /** A member's {@link Since}, or zero. */
    public static int since(String member) {
        int at = member.indexOf(SINCE);
        return at < 0 ? 0 : Integer.parseInt(member.substring(at + SINCE.length()));
    }

    public String key() {
        return module + "/" + name;
    }

    String simpleName() {
        return name.substring(name.lastIndexOf('.') + 1);
    }

    /** Whether this reads all that the earlier one wrote: a record has grown only at its end, and a choice has lost nothing. */
    public boolean grewFrom(TypeShape earlier) {
        if (isRecord != earlier.isRecord || members.size() < earlier.members.size()) {
            return false;
        }
        return isRecord
                ? members.subList(0, earlier.members.size()).equals(earlier.members)
                : members.containsAll(earlier.members);
    }

    @Override
    public String toString() {
        String list = String.join(", ", members);
        return key() + (isRecord ? "(" + list + ")" : ONE_OF + list);
    }
}
