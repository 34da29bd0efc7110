package dev.tideline.columns;

public record Column(String name, Type type, boolean nullable) {
    public Column orNull() {
        return new Column(name, type, true);
    }
}
