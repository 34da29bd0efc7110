/** The drill's data, and the answers that its queries must have. */
package dev.tideline.drill.model;
