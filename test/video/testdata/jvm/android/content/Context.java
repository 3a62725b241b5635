package android.content;

/** Stands in for the only Android class that the generated binding names. */
public class Context {}
