// Stands in for the only Android header that the generated binding includes.
#include <stdio.h>
#include <stdlib.h>

#define __android_log_print(priority, tag, ...) fprintf(stderr, __VA_ARGS__)
