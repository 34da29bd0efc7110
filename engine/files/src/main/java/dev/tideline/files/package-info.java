/** Values as other programs write them, for {@code load} and for foreign tables alike. */
package dev.tideline.files;
