/** The catalog's content, its commands, and what each does. */
package dev.tideline.catalog.state;
